#include "analysis/sampling/line_spectra.hpp"

#include <atomic>

#include "base/checksum_of.hpp"
#include "base/wrong_bits.hpp"

namespace millrace::inline analysis {
namespace {

// Copies a signal's fluctuation from the block's part of one line.
template <class Real>
void read_signal(const BasicView<const Real>& field, LineSignal::Place place, Along axis, Index j,
                 Index cell, std::span<double> into) {
  const Real* from = axis == Along::x ? field.line(j, cell) : &field(j, field.box.z.begin, cell);
  const Index step = axis == Along::x ? 1 : field.stride_z, up = field.stride_y;
  if (place == LineSignal::Place::at_v) {
    for (double& value : into) {
      value = 0.25 * (double{from[0]} + from[1] + from[-up] + from[1 - up]);
      from += step;
    }
    return;
  }
  if (place == LineSignal::Place::upper_face) from += up;
  for (Index n = 0; n < std::ssize(into); ++n) into[n] = from[n * step];
}

double shift_of(const LineSignal& signal, std::span<const PlaneMeans> shifts, Index j) {
  const Index other = signal.place == LineSignal::Place::at_v ? std::max<Index>(j - 1, 0) : j;
  return (shifts[j][index_of(signal.variable)] + shifts[other][index_of(signal.variable)]) / 2;
}

}  // namespace

LineSpectra::LineSpectra(SpectraRecipe recipe, Along axis, const Case& settings, Team& team,
                         Index typical_lines)
    : recipe_(std::move(recipe)),
      axis_(axis),
      grid_(settings.grid),
      team_(team),
      length_(cells_along(grid_, axis)),
      signals_(std::ssize(recipe_.signals)),
      across_(axis == Along::x ? team.layout.z_range(team.z_place())
                               : team.layout.x_range(team.x_place())),
      fft_(length_),
      coding_(settings.solver.precision),
      exchange_(
          team,
          axis == Along::x ? team.layout.along_x(team.rank()) : team.layout.along_z(team.rank()),
          typical_lines * signals_ * coding_.bytes(length_) /
              (team.layout.ranks() * (axis == Along::x ? team.layout.in_x() : team.layout.in_z()))),
      line_counts_(members()),
      written_(members()),
      workspaces_(team.threads.size()) {
  for (FftWorkspace& work : workspaces_) {
    work.lines.resize(LineBatch::kMostLines * signals_ * length_);
    work.modes.resize(LineBatch::kMostLines * signals_ * modes_of(length_));
    fft_.forward({}, {}, work.scratch);
  }
}

Range LineSpectra::cells_of(Index member) const {
  return axis_ == Along::x ? team_.layout.x_range(member) : team_.layout.z_range(member);
}

void LineSpectra::clear_lines(Index lines_in_plane) {
  chosen_ = lines_in_plane_ = lines_in_plane;
  batches_.clear();
  starts_.clear();
  own_.clear();
  std::ranges::fill(line_counts_, 0);
}

void LineSpectra::choose_lines(Index member, Index j, Range cells, Index stride) {
  for (Index first = cells.begin; first < cells.end; first += LineBatch::kMostLines * stride) {
    const Index count = std::min(LineBatch::kMostLines, ceil_div(cells.end - first, stride));
    if (member == own_place()) own_.push_back(std::ssize(batches_));
    batches_.push_back({member, j, first, count, stride});
    starts_.push_back(line_counts_[member]);
    line_counts_[member] += count;
    chosen_ = checksum_of(batches_.back(), starts_.back(), chosen_);
  }
}

// A message holds the pieces by line and then by signal.
void LineSpectra::read(const Flow& flow) {
  const Index size = cells_of(own_place()).size(), bytes = coding_.bytes(size);
  for (const Index lines : line_counts_)
    messages_.push_back(team_.mesh.allocate(lines * signals_ * bytes));
  std::ranges::fill(written_, 0);
  team_.threads.for_each(std::ssize(batches_), [&](Index task, int thread) {
    const LineBatch& batch = batches_[task];
    const std::span<double> piece = std::span(workspaces_[thread].lines).first(size);
    std::uint8_t* code = messages_[batch.member].bytes().data() + starts_[task] * signals_ * bytes;
    std::uint64_t sum = 0;
    for (Index line = 0; line < batch.count; ++line)
      for (const LineSignal& signal : recipe_.signals) {
        const auto read_from = [&](const auto& field) {
          read_signal(field, signal.place, axis_, batch.j, batch.first + line * batch.stride,
                      piece);
        };
        std::visit(read_from, field_of(flow, signal.variable).fluctuation);
        coding_.encode(piece, code);
        sum += checksum(ByteView(std::exchange(code, code + bytes), bytes));
      }
    std::atomic_ref(written_[batch.member]).fetch_add(sum, std::memory_order_relaxed);
  });
}

void LineSpectra::verify_lines() const {
  std::uint64_t sum = lines_in_plane_;
  auto own = own_.begin();
  for (Index n = 0; n < std::ssize(batches_); ++n) {
    sum = checksum_of(batches_[n], starts_[n], sum);
    if (own != own_.end() && *own == n && batches_[n].member == own_place()) ++own;
  }
  if (sum != chosen_ || own != own_.end()) throw WrongBits(kWaitingSample);
}

void LineSpectra::send() {
  const Index bytes = coding_.bytes(cells_of(own_place()).size());
  send_to_each(exchange_, [&](Index member) {
    std::uint64_t sum = 0;
    for (Index first = 0; first < messages_[member].size(); first += bytes)
      sum += checksum(messages_[member].bytes().subspan(first, bytes));
    require_same_sum(sum, written_[member], kWaitingSample);
    return std::move(messages_[member]);
  });
  messages_.clear();
}

void LineSpectra::transform_batch(Index task, std::span<const PlaneMeans> shifts,
                                  FftWorkspace& work, std::complex<double>* kept) {
  const LineBatch& batch = batches_[own_[task]];
  const Index first = starts_[own_[task]] * signals_, modes = modes_of(length_);
  const Index count = batch.count * signals_;
  BitSum<double> decoded = 0;
  for (Index member = 0; member < members(); ++member) {
    const Range cells = cells_of(member);
    for (Index line = 0; line < count; ++line) {
      const auto piece = std::span(work.lines).subspan(line * length_ + cells.begin, cells.size());
      coding_.decode(&received_[member].bytes()[(first + line) * coding_.bytes(cells.size())],
                     piece);
      decoded += bit_sum(piece);
    }
  }
  std::complex<double>* found = kept != nullptr ? kept + first * modes : work.modes.data();
  work.transform(fft_, count * length_, decoded, std::span(found, count * modes));

  for (const SignalProduct& product : recipe_.products) {
    double* energies = &energies_[(task * recipe_.spectra() + product.spectrum) * modes];
    const auto to_sum = [&](Index signal) {
      return static_cast<double>(length_) * shift_of(recipe_.signals[signal], shifts, batch.j);
    };
    const double to_a = to_sum(product.first), to_b = to_sum(product.second);
    for (Index line = 0; line < count; line += signals_) {
      const std::complex<double>* a = found + (line + product.first) * modes;
      const std::complex<double>* b = found + (line + product.second) * modes;
      energies[0] += product.share * (a[0].real() + to_a) * (b[0].real() + to_b);
      for (Index k = 1; k < modes; ++k)
        energies[k] += product.share * (a[k].real() * b[k].real() + a[k].imag() * b[k].imag());
    }
  }
}

void LineSpectra::transform(std::span<const PlaneMeans> shifts, HeightSums& sums,
                            std::vector<std::complex<double>>* kept) {
  const Index modes = modes_of(length_), width = recipe_.spectra() * modes;
  const Index tasks = std::ssize(own_);
  received_.receive(exchange_);
  energies_.assign(tasks * width, 0);
  if (kept != nullptr) kept->resize(line_counts_[own_place()] * signals_ * modes);
  team_.threads.for_each(tasks, [&](Index task, int thread) {
    transform_batch(task, shifts, workspaces_[thread], kept != nullptr ? kept->data() : nullptr);
  });
  for (const FftWorkspace& work : workspaces_) work.verify();
  received_.release();
  verify_lines();

  const double scale = 1 / static_cast<double>(length_ * length_ * lines_in_plane_);
  for (Index task = 0; task < tasks; ++task) {
    const Index j = batches_[own_[task]].j;
    const std::span<double> total = std::span(energies_).subspan(task * width, width);
    if (task + 1 < tasks && batches_[own_[task + 1]].j == j) {
      for (Index i = 0; i < width; ++i) energies_[(task + 1) * width + i] += total[i];
      continue;
    }
    for (Index spectrum = 0; spectrum < recipe_.spectra(); ++spectrum) {
      const std::span<double> energies = total.subspan(spectrum * modes, modes);
      for (Index k = 0; k < modes; ++k) energies[k] *= scale * sides_of(k, length_);
      sums.add(recipe_.statistic, j, SpectrumShape(grid_).first(spectrum, axis_), energies);
    }
  }
}

}  // namespace millrace::inline analysis
