/* What the models in C and C++ share. */
#pragma once

#include <fcntl.h>
#include <fdsm.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#define CHECK(it) ((it) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, fdsm_last_error()), _exit(3)))

static inline int first_time(void) { return close(open("died", O_CREAT | O_EXCL, 0600)) == 0; }

static inline void die_once(void) {
  if (first_time()) raise(SIGKILL);
}

/* To this process, the disk seems full. */
static inline void fill_disk(int is_full) {
  const struct rlimit limit = {is_full ? 0 : RLIM_INFINITY, RLIM_INFINITY};
  signal(SIGXFSZ, SIG_IGN);
  CHECK(setrlimit(RLIMIT_FSIZE, &limit) == 0);
}

static inline int own_node(void) {
  char path[4096];
  int pid = 0;
  strcpy(strrchr(strcpy(path, getenv("FDSM_SOCKET")), '/'), "/pid");
  CHECK(fscanf(fopen(path, "r"), "%d", &pid) == 1);
  return pid;
}
