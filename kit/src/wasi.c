/* Here a size and an address have 64 bits, but the sandbox reads and writes 32. These are the calls that keep one in memory. */
#include <errno.h>
#include <stdint.h>
#include <string.h>
#include <wasi/api.h>

#define LIST(...) __VA_ARGS__

/* The sandbox writes only the lower half of a size, so the upper is cleared first. */
#define GIVES_A_SIZE(call, parameters, arguments) \
	__wasi_errno_t __library_##call(LIST parameters, size_t *); \
	__wasi_errno_t call(LIST parameters, size_t *size) { \
		*size = 0; \
		return __library_##call(LIST arguments, size); \
	}
GIVES_A_SIZE(__wasi_fd_readdir, (int file, uint8_t *to, size_t room, uint64_t from), (file, to, room, from))
GIVES_A_SIZE(__wasi_path_readlink, (int folder, const char *path, uint8_t *to, size_t room), (folder, path, to, room))
GIVES_A_SIZE(__wasi_poll_oneoff, (const __wasi_subscription_t *asked, __wasi_event_t *events, size_t count), (asked, events, count))

struct piece {
	uint32_t address, bytes;
};

enum { MOST_PIECES = 1024 }; /* as on Linux */

/* A length that 32 bits cannot hold is capped, so that the sandbox refuses it. */
#define MOVES_PIECES(call, type, more_parameters, more_arguments) \
	__wasi_errno_t __library_##call(int, const struct piece *, size_t LIST more_parameters, size_t *); \
	__wasi_errno_t call(int file, const type *wide, size_t count LIST more_parameters, size_t *moved) { \
		if (count > MOST_PIECES) \
			return EINVAL; \
		struct piece pieces[count + 1]; \
		for (size_t i = 0; i < count; i++) \
			pieces[i] = (struct piece){(uintptr_t)wide[i].buf, wide[i].buf_len > UINT32_MAX ? UINT32_MAX : wide[i].buf_len}; \
		*moved = 0; \
		return __library_##call(file, pieces, count LIST more_arguments, moved); \
	}
MOVES_PIECES(__wasi_fd_read, __wasi_iovec_t, (), ())
MOVES_PIECES(__wasi_fd_write, __wasi_ciovec_t, (), ())
MOVES_PIECES(__wasi_fd_pread, __wasi_iovec_t, (, uint64_t offset), (, offset))
MOVES_PIECES(__wasi_fd_pwrite, __wasi_ciovec_t, (, uint64_t offset), (, offset))

#define MEASURES_TEXTS(call) \
	__wasi_errno_t __library_##call(size_t *, size_t *); \
	__wasi_errno_t call(size_t *count, size_t *bytes) { \
		*count = *bytes = 0; \
		return __library_##call(count, bytes); \
	}
MEASURES_TEXTS(__wasi_args_sizes_get)
MEASURES_TEXTS(__wasi_environ_sizes_get)

/* The texts lie one after another, so their addresses are found again, over the narrow ones that the sandbox wrote. */
#define GETS_TEXTS(call, measure) \
	__wasi_errno_t __library_##call(uint8_t **, uint8_t *); \
	__wasi_errno_t call(uint8_t **starts, uint8_t *text) { \
		size_t count, bytes; \
		__wasi_errno_t error = measure(&count, &bytes) ?: __library_##call(starts, text); \
		for (size_t i = 0; !error && i < count; i++, text += strlen((char *)text) + 1) \
			starts[i] = text; \
		return error; \
	}
GETS_TEXTS(__wasi_args_get, __wasi_args_sizes_get)
GETS_TEXTS(__wasi_environ_get, __wasi_environ_sizes_get)

__wasi_errno_t __library___wasi_fd_prestat_get(int, void *);

__wasi_errno_t __wasi_fd_prestat_get(int file, __wasi_prestat_t *folder) {
	struct {
		uint8_t kind;
		uint32_t name_bytes;
	} told = {0};
	__wasi_errno_t error = __library___wasi_fd_prestat_get(file, &told);
	*folder = (__wasi_prestat_t){told.kind, {{told.name_bytes}}};
	return error;
}

/* The lowered module would cut a request for 2^48 bytes to none, and report that it had them. */
void *__library_sbrk(intptr_t);
void *sbrk(intptr_t bytes) { return bytes > UINT32_MAX ? errno = ENOMEM, (void *)-1 : __library_sbrk(bytes); }
