// Preloaded, it makes every open file seem to be on NFS.
#include <linux/magic.h>
#include <sys/vfs.h>

int fstatfs(int descriptor, struct statfs* system) {
  *system = (struct statfs){.f_type = NFS_SUPER_MAGIC};
  return 0;
}
