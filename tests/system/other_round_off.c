// Preloaded, it makes solvers round towards zero, and so gives them other last digits.
#include <string.h>
#include <xmmintrin.h>

__attribute__((constructor)) static void change_rounding(int count, char** words) {
  if (count > 1 && strcmp(words[1], "solver") == 0) _MM_SET_ROUNDING_MODE(_MM_ROUND_TOWARD_ZERO);
}
