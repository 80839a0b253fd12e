// Preloaded, it acts as a firewall that rejects one process's packets: those to or from the ports
// that are listed in the file $REJECTED_PORTS.<its process id>, once that exists.
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_rejected(const struct sockaddr_in* address) {
  char path[4096];
  snprintf(path, sizeof path, "%s.%d", getenv("REJECTED_PORTS"), getpid());
  FILE* const list = address->sin_family == AF_INET ? fopen(path, "r") : NULL;
  if (list == NULL) return 0;
  int port = 0, found = 0;
  while (fscanf(list, "%d", &port) == 1) found |= port == ntohs(address->sin_port);
  fclose(list);
  return found;
}

static int is_reset(int descriptor) {
  struct sockaddr_in own;
  socklen_t size = sizeof own;
  if (getsockname(descriptor, (struct sockaddr*)&own, &size) != 0 || !is_rejected(&own)) return 0;
  errno = ECONNRESET;
  return 1;
}

int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t size) {
  if (!is_rejected(address.__sockaddr_in__))
    return syscall(SYS_connect, descriptor, address.__sockaddr__, size);
  errno = ECONNREFUSED;
  return -1;
}

ssize_t send(int descriptor, const void* bytes, size_t size, int flags) {
  return is_reset(descriptor) ? -1 : sendto(descriptor, bytes, size, flags, NULL, 0);
}

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  return is_reset(descriptor) ? -1 : syscall(SYS_sendmsg, descriptor, message, flags);
}

ssize_t recv(int descriptor, void* bytes, size_t size, int flags) {
  return is_reset(descriptor) ? -1 : syscall(SYS_recvfrom, descriptor, bytes, size, flags, 0, 0);
}

ssize_t recvmsg(int descriptor, struct msghdr* message, int flags) {
  return is_reset(descriptor) ? -1 : syscall(SYS_recvmsg, descriptor, message, flags);
}
