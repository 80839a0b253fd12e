// The Fourier transform in x of a block's lines.
#pragma once

#include "pressure/scratch.hpp"
#include "pressure/spectrum.hpp"

namespace millrace::inline pressure {

enum class Direction { forward, inverse };

class StreamwiseTransform {
 public:
  StreamwiseTransform(Index nx, ThreadPool& threads,
                      RealFft::Stores stores = RealFft::Stores::cached)
      : fft_(nx), stores_(stores), loops_(threads, fft_.scratch_size()) {}

  // Between the lines of `field` and the same lines of `spectrum`, on all threads.
  void apply(Direction direction, const View& field, const Spectrum& spectrum);

  // On the calling thread, for some of the field's lines, which are counted along z first.
  void apply(Direction direction, const View& field, const Spectrum& spectrum, Range lines,
             double* scratch) const;
  Index scratch_size() const { return fft_.scratch_size(); }

 private:
  RealFft fft_;
  RealFft::Stores stores_;
  ScratchLoops loops_;
};

}  // namespace millrace::inline pressure
