#include "files/import/filled_ground.hpp"

namespace millrace::inline files {

bool FilledGround::reaches(Index j, Index k, Index i) const {
  const double floor = grid_.y_faces[j] - grid_.y_faces.front();
  if (floor >= relief_.crest) return false;
  for (const double along : {0.0, 0.5, 1.0})
    for (const double across : {0.0, 0.5, 1.0})
      if (floor < relief_.height_at(grid_, (static_cast<double>(i) + along) * grid_.dx(),
                                    (static_cast<double>(k) + across) * grid_.dz()))
        return true;
  return false;
}

void FilledGround::read(std::string_view name, const View& into) {
  velocity_.read(name, into);
  if (!relief_.exists()) return;
  for (Index j = into.box.y.begin; j < into.box.y.end; ++j)
    for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
      for (Index i = into.box.x.begin; i < into.box.x.end; ++i)
        if (into(j, k, i) == 0 && reaches(j, k, i)) into(j, k, i) = kZeroInGround;
}

}  // namespace millrace::inline files
