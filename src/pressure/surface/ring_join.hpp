// Joins the blocks of a ring: from the traces of each block's solution alone, to the charges that
// make it true along the ring.
#pragma once

#include "messages/team.hpp"
#include "pressure/surface/corner_terms.hpp"
#include "pressure/surface/faces.hpp"
#include "pressure/surface/ring_sum.hpp"

namespace millrace::inline pressure {

// A block's part in one channel. `Factor` is real on the faces, and complex at the corners.
template <class Factor>
struct BlockResponse {
  Factor even, odd;    // from traces to amplitudes, and from amplitudes to charges
  Factor others, own;  // the weights of what arrives and of what the block itself emitted
};

class RingJoin {
 public:
  enum class Along { x, z };

  // The channels are the pairs of a wall-normal mode and a wavenumber of `other`, and two for each
  // corner term. Keeps `axis`. Every rank constructs it at the same point.
  RingJoin(Team& team, Along along, const Axis& axis, const Axis& other,
           std::span<const double> eigenvalues, const CornerTerms& corners,
           const Tolerance& tolerance);

  // In place. The faces are in modes. The join along z also gives the corners their weights.
  void join(Faces& faces, std::span<CornerValues> corners);

 private:
  // Finds every channel's response, and returns its decay.
  std::vector<Decay> make_channels(const Axis& other, std::span<const double> eigenvalues,
                                   const CornerTerms& corners);
  // Calls body(response, slot, even, odd) for each channel but the singular one.
  template <class Body>
  void for_each_channel(Faces& faces, std::span<CornerValues> corners, const Body& body);

  // The one problem whose shift is zero has no decay. Each block tells all the others two numbers,
  // in a channel of its own.
  std::array<double*, 2> singular_values(Faces& faces, std::span<CornerValues> corners) const;
  bool takes_mean(std::span<CornerValues> corners) const {
    return along_ == Along::x && !corners.empty();
  }
  Index singular_slot(Index place) const { return sum_.slot(first_singular_ + place); }
  std::array<double, 2> mean_charges(const Amplitude* told) const;
  std::array<double, 2> laplace_charges(const Amplitude* told) const;

  ThreadPool& threads_;
  Profile& profile_;
  Along along_;
  const Axis& axis_;
  Index modes_, wavenumbers_;
  Table<BlockResponse<double>> on_faces_;
  // A corner term has two channels: its even and its odd part in the other direction.
  struct CornerResponse {
    BlockResponse<Amplitude> of_even;
    double odd_importance = 1;  // relative to the even part's
  };
  Table<CornerResponse> at_corners_;
  Index first_singular_ = 0;
  RingSum sum_;  // last, since `make_channels` fills the members above to construct it
};

}  // namespace millrace::inline pressure
