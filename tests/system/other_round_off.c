// Preloaded, it gives solvers other last digits, in a way that none of their own checks can see. It
// changes the sines of multiples of pi / 3072, except those of pi / 6. The transforms of the tests'
// grids have those, and the runs with a known answer do not.
//
// If $ONE_FAULTY_SOLVER names a file, only the solver that removes it as it starts is changed.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_changed;

__attribute__((constructor)) static void choose(int count, char** words) {
  const char* const mark = getenv("ONE_FAULTY_SOLVER");
  is_changed = count > 1 && strcmp(words[1], "solver") == 0 && (!mark || unlink(mark) == 0);
}

__float128 sinq(__float128 angle) {
  __float128 (*const real)(__float128) = dlsym(RTLD_NEXT, "sinq");
  const double parts = (double)angle * (3072 / 3.141592653589793);
  const long nearest = (long)(parts + 0.5);
  const int is_struck = __builtin_fabs(parts - nearest) < 1e-10 && nearest % 512 != 0;
  return real(angle) * (is_changed && is_struck ? 1 + 0x1p-50 : 1);
}
