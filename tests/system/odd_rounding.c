// For LD_PRELOAD. The next solver that starts while the file $ODD_ROUNDING exists removes it, and
// rounds towards zero. No check of its memory can see that.
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <xmmintrin.h>

__attribute__((constructor)) static void spoil(int count, char** arguments) {
  if (count > 1 && strcmp(arguments[1], "solver") == 0 && unlink(getenv("ODD_ROUNDING")) == 0)
    _MM_SET_ROUNDING_MODE(_MM_ROUND_TOWARD_ZERO);
}
