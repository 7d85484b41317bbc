// The kernel of the test vectors for a working folder. It makes 2,000 random calls on files and
// folders, and writes one i64 to /out/x that depends on all their answers.
//
//   clang-19 --target=wasm32 -O2 -nostdlib -fno-builtin -Wl,--strip-all rummage.c -o rummage.wasm
#include <stdint.h>

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) int name
typedef struct { void *base; uint32_t size; } iovec;
typedef struct { int fd; uint32_t size; char text[4200]; } path;
WASI(random_get)(void *, uint32_t);
WASI(environ_get)(void *, void *);
WASI(path_open)(int, int, const char *, uint32_t, int, uint64_t, uint64_t, int, int *);
WASI(path_filestat_get)(int, int, const char *, uint32_t, void *);
WASI(path_filestat_set_times)(int, int, const char *, uint32_t, uint64_t, uint64_t, int);
WASI(path_create_directory)(int, const char *, uint32_t);
WASI(path_remove_directory)(int, const char *, uint32_t);
WASI(path_unlink_file)(int, const char *, uint32_t);
WASI(path_rename)(int, const char *, uint32_t, int, const char *, uint32_t);
WASI(path_readlink)(int, const char *, uint32_t, void *, uint32_t, uint32_t *);
WASI(fd_readdir)(int, void *, uint32_t, uint64_t, uint32_t *);
WASI(fd_filestat_get)(int, void *);
WASI(fd_filestat_set_size)(int, uint64_t);
WASI(fd_filestat_set_times)(int, uint64_t, uint64_t, int);
WASI(fd_fdstat_get)(int, void *);
WASI(fd_prestat_get)(int, void *);
WASI(fd_prestat_dir_name)(int, void *, uint32_t);
WASI(fd_allocate)(int, uint64_t, uint64_t);
WASI(fd_renumber)(int, int);
WASI(fd_seek)(int, uint64_t, int, void *);
WASI(fd_read)(int, iovec *, int, uint32_t *);
WASI(fd_write)(int, iovec *, int, uint32_t *);
WASI(fd_close)(int);

enum { OUT = 4, FIRST_FREE = 8, CREATE = 1, MAY_READ = 2, MAY_WRITE = 64 };

static uint64_t dice, answers;
static uint8_t answer[256];

static uint32_t roll(uint32_t sides) {
  dice = dice * 6364136223846793005 + 1442695040888963407;
  return (dice >> 33) % sides;
}

static void mix(uint64_t x) { answers = (answers ^ x ^ answers >> 31) * 0x100000001b3; }

static int opened(void) { return FIRST_FREE + roll(8); }

static void choose(path *p) {
  static const char *const names[] = {"a", "a", "a", "a", "b", "b", "b", "b", "tiles", "tiles", "tiles/a", "tiles/a/b", "whole", "filled", "from", "from/1",
                                      "from/3", "tmp", "tmp", "in", "in/tiles", "out", "dev", "dev/null", ".", "..", "..", "", "-", "\xff"};
  p->fd = roll(5) ? (int[]){3, 4, 5, 5, 5, 6}[roll(6)] : opened();
  p->size = 0;
  for (uint32_t left = 1 + roll(5) / 3 + roll(8) / 7; left > 0; left--) {
    for (const char *name = names[roll(sizeof names / sizeof *names)]; *name;) p->text[p->size++] = *name++;
    if (left > 1) p->text[p->size++] = '/';
  }
  char filler = roll(60) ? 1 : "x/\0"[roll(3)];
  for (uint32_t size = filler == 1 ? 0 : (filler == '/' ? 4095 : 255) + roll(2); p->size < size;) p->text[p->size++] = filler;
}

static int call(uint32_t *size) {
  static path p, q;
  int fd = opened(), made, error;
  uint32_t small = roll(6), large = roll(100);
  choose(&p), choose(&q);
  switch (roll(26)) {
  case 0 ... 5:
    error = path_open(p.fd, 0, p.text, p.size, small < 2 ? 0 : small < 4 ? CREATE : large % 16, (large & MAY_READ) | (large & MAY_WRITE), 0, large % 7 == 0, &made);
    if (!error && made >= FIRST_FREE + 8) mix(fd_renumber(made, fd));
    return error;
  case 6 ... 7: return path_create_directory(p.fd, p.text, p.size);
  case 8: return path_remove_directory(p.fd, p.text, p.size);
  case 9: return path_unlink_file(p.fd, p.text, p.size);
  case 10 ... 12: return path_rename(p.fd, p.text, p.size, q.fd, q.text, q.size);
  case 13: return path_filestat_get(p.fd, 0, p.text, p.size, answer);
  case 14: return small & 1 ? path_readlink(p.fd, p.text, p.size, answer, 9, size) : path_filestat_set_times(p.fd, 0, p.text, p.size, 1, 2, large);
  case 15 ... 17: return fd_readdir(p.fd, answer, large, small, size);
  case 18: return small & 1 ? fd_filestat_get(fd, answer) : fd_fdstat_get(fd - small, answer);
  case 19: return small & 1 ? fd_prestat_get(p.fd, answer) : fd_prestat_dir_name(p.fd, answer, large);
  case 20: return small & 1 ? fd_allocate(fd, small, large) : fd_filestat_set_size(fd, large);
  case 21: return small & 1 ? fd_seek(fd, large % 8, small / 2, answer) : fd_filestat_set_times(fd, 1, 2, large);
  case 22 ... 23: return fd_read(fd, &(iovec){answer, large}, 1, size);
  case 24: return fd_write(fd, &(iovec){&dice, small}, 1, size);
  default: return small & 1 ? fd_close(fd) : fd_renumber(fd, FIRST_FREE + large % 8);
  }
}

void _start(void) {
  int x;
  uint32_t size = 0;
  random_get(&dice, sizeof dice);
  environ_get(answer, answer + 32);
  path_open(OUT, 0, "x", 1, CREATE, MAY_WRITE, 0, 0, &x);
  for (int i = 0; i < 2000; i++) {
    mix(call(&size)), mix(size);
    for (uint32_t at = 0; at < sizeof answer; at += 8) mix(*(uint64_t *)(answer + at));
  }
  fd_write(x, &(iovec){&answers, sizeof answers}, 1, &size);
}
