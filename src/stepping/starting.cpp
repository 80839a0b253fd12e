#include "stepping/starting.hpp"

#include "base/dispatch.hpp"
#include "base/error.hpp"
#include "physics/scalar_starts.hpp"

namespace millrace::inline stepping {
namespace {

void add_noise(const Case& settings, const Block& block, Index field, const View& to) {
  if (field < kComponents) return;
  const Box& box = block.box;
  const Index parts = std::min<Index>(block.team.threads.size(), box.y.size());
  block.team.threads.for_each(parts, [&](Index part, int) {
    add_scalar_noise(settings, field - kComponents,
                     to.sub({box.y.part(part, parts), box.z, box.x}));
  });
}

}  // namespace

template <class Real>
void start_built_in(Integrator<Real>& integrator) {
  const Case& settings = integrator.settings;
  if (settings.initial.is_stored())
    fail("this case starts from a stored field, and none was given");
  integrator.start([&] {
    integrator.split_built_in([&](Index field, const View& into) {
      fill_scalar(settings, field - kComponents, into);
      add_noise(settings, integrator.block, field, into);
    });
  });
}
MILLRACE_IN_BOTH_PRECISIONS(start_built_in);

template <class Real>
void start_given(Integrator<Real>& integrator, const Simulation::GiveField& give) {
  const auto take = [&](ArraySource& source, const Simulation::Holds& holds) {
    integrator.split_given([&](Index field, const View& into) {
      const std::string& name = integrator.kinds[field].name;
      if (field < kComponents || (holds && holds(name)))
        source.read(name, into);
      else
        fill_scalar(integrator.settings, field - kComponents, into);
      add_noise(integrator.settings, integrator.block, field, into);
    });
  };
  integrator.start([&] { give(take, ""); });
}
MILLRACE_IN_BOTH_PRECISIONS(start_given);

}  // namespace millrace::inline stepping
