// The Fourier transform in x of every line of a block, in place.
#pragma once

#include "grid/view.hpp"
#include "kernels/transform/real_fft.hpp"
#include "pressure/scratch.hpp"

namespace millrace {

enum class Direction { forward, inverse };

class StreamwiseTransform {
 public:
  StreamwiseTransform(Index nx, ThreadPool& threads)
      : fft_(nx), loops_(threads, fft_.scratch_size()) {}

  // On all threads.
  void apply(Direction direction, const View& field);

  // On the calling thread, for some of the field's lines, which are counted along z first.
  void apply(Direction direction, const View& field, Range lines, double* scratch) const;
  Index scratch_size() const { return fft_.scratch_size(); }

 private:
  RealFft fft_;
  ScratchLoops loops_;
};

}  // namespace millrace
