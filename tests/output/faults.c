/* For LD_PRELOAD. Kills the process before some change of the disk, also one of the library's own, and keeps
 * what each file had when it was last synced. It is run in a folder beside kills/ and synced/. */
#include <fcntl.h>
#include <ftw.h>
#include <signal.h>
#include <stdio.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fuse, number;

void kill_after(int ticks, int kills) { fuse = ticks, number = kills; }

void tick(void) {
  if (fuse == 0) return;
  if (--fuse != 0) return;
  char note[40];
  snprintf(note, sizeof note, "../kills/%d", number);
  close(creat(note, 0600));
  raise(SIGKILL);
}

/* Inodes are soon used again, so the time of birth is a part of the name. */
void name_of_synced(int folder, const char* path, char* name) {
  struct statx file = {0};
  statx(folder, path, AT_EMPTY_PATH, STATX_INO | STATX_BTIME | STATX_TYPE, &file);
  sprintf(name, S_ISREG(file.stx_mode) ? "../synced/%llu-%lld-%u" : "/", file.stx_ino, file.stx_btime.tv_sec,
          file.stx_btime.tv_nsec);
}

int fsync(int descriptor) {
  char name[100], draft[120], link[40];
  tick();
  name_of_synced(descriptor, "", name);
  if (*name == '/') return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  snprintf(draft, sizeof draft, "%s.%d", name, getpid());
  const int from = open(link, O_RDONLY), to = (int)syscall(SYS_creat, draft, 0600);
  syscall(SYS_sendfile, to, from, NULL, 1 << 30);
  syscall(SYS_rename, draft, name);
  close(from), close(to);
  return tick(), 0;
}

#ifdef SYNCS_SYSTEMS
static int sync_file(const char* path, const struct stat* file, int kind) {
  const int descriptor = kind == FTW_F && S_ISREG(file->st_mode) ? open(path, O_RDONLY) : -1;
  return descriptor >= 0 && (fsync(descriptor) || close(descriptor));
}
int syncfs(int descriptor) {
  return (void)descriptor, close((int)syscall(SYS_creat, "../system-synced", 0600)), ftw(".", sync_file, 9);
}
#endif

int fdatasync(int descriptor) { return fsync(descriptor); }
int ftruncate(int descriptor, off_t length) {
  return tick(), (int)syscall(SYS_ftruncate, descriptor, length);
}
int mkdir(const char* path, mode_t mode) { return tick(), (int)syscall(SYS_mkdir, path, mode); }
int unlink(const char* path) { return tick(), (int)syscall(SYS_unlink, path); }
