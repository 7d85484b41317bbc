/* The calls that clang makes of OpenMP's library, for a team of one thread.
 * Ignoring the pragmas instead would also drop a region's private copies of its variables. */
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include "stop.h"

#define CALLER void *place, int thread

/* WebAssembly checks the number of arguments in each indirect call. CASES_n has a case for each of n further counts. */
#define CASES_1(count, types, values) case count: ((void (*)(LIST types))region)(LIST values); return;
#define LIST(...) __VA_ARGS__
#define TYPES_1 void *
#define TYPES_4 TYPES_1, TYPES_1, TYPES_1, TYPES_1
#define TYPES_16 TYPES_4, TYPES_4, TYPES_4, TYPES_4
#define TYPES_64 TYPES_16, TYPES_16, TYPES_16, TYPES_16
#define VALUES_1(at) shared[at]
#define VALUES_4(at) VALUES_1(at), VALUES_1(at + 1), VALUES_1(at + 2), VALUES_1(at + 3)
#define VALUES_16(at) VALUES_4(at), VALUES_4(at + 4), VALUES_4(at + 8), VALUES_4(at + 12)
#define VALUES_64(at) VALUES_16(at), VALUES_16(at + 16), VALUES_16(at + 32), VALUES_16(at + 48)
#define CASES_2(n, t, v) CASES_1(n, t, v) CASES_1(n + 1, (LIST t, TYPES_1), (LIST v, VALUES_1(n)))
#define CASES_4(n, t, v) CASES_2(n, t, v) CASES_2(n + 2, (LIST t, TYPES_1, TYPES_1), (LIST v, VALUES_1(n), VALUES_1(n + 1)))
#define CASES_8(n, t, v) CASES_4(n, t, v) CASES_4(n + 4, (LIST t, TYPES_4), (LIST v, VALUES_4(n)))
#define CASES_16(n, t, v) CASES_8(n, t, v) CASES_8(n + 8, (LIST t, TYPES_4, TYPES_4), (LIST v, VALUES_4(n), VALUES_4(n + 4)))
#define CASES_32(n, t, v) CASES_16(n, t, v) CASES_16(n + 16, (LIST t, TYPES_16), (LIST v, VALUES_16(n)))
#define CASES_64(n, t, v) CASES_32(n, t, v) CASES_32(n + 32, (LIST t, TYPES_16, TYPES_16), (LIST v, VALUES_16(n), VALUES_16(n + 16)))
#define CASES_128(n, t, v) CASES_64(n, t, v) CASES_64(n + 64, (LIST t, TYPES_64), (LIST v, VALUES_64(n)))
enum { MAX_SHARED = 127 };

void __kmpc_fork_call(void *place, int count, void (*region)(void), ...) {
	void *shared[MAX_SHARED];
	int thread = 0;
	va_list given;
	va_start(given, region);
	for (int i = 0; i < count && i < MAX_SHARED; i++)
		shared[i] = va_arg(given, void *);
	va_end(given);
	switch (count) { CASES_128(0, (int *, int *), (&thread, &thread)) }
	__kit_stop("An OpenMP region shares %d variables, and the kit allows %d.", count, MAX_SHARED);
}

/* The thread takes all of a loop as one part. It asks for that straight after it has described the loop. */
#define LOOPS(suffix, index) \
	void __kmpc_for_static_init_##suffix(CALLER, int schedule, int *is_last, index *first, index *last, index *stride, index step, index chunk) { \
		*is_last = 1, *stride = *last - *first + 1; \
	} \
	static struct { index first, last, step; int waits; } loop_##suffix; \
	void __kmpc_dispatch_init_##suffix(CALLER, int schedule, index first, index last, index step, index chunk) { \
		loop_##suffix = (__typeof__(loop_##suffix)){first, last, step, 1}; \
	} \
	int __kmpc_dispatch_next_##suffix(CALLER, int *is_last, index *first, index *last, index *step) { \
		if (!loop_##suffix.waits) \
			return 0; \
		*is_last = 1, *first = loop_##suffix.first, *last = loop_##suffix.last, *step = loop_##suffix.step, loop_##suffix.waits = 0; \
		return 1; \
	} \
	void __kmpc_dispatch_fini_##suffix(CALLER) {}
LOOPS(4, int32_t)
LOOPS(4u, uint32_t)
LOOPS(8, int64_t)
LOOPS(8u, uint64_t)

/* A task runs as soon as it is made. An untied one submits itself again for each of its parts. */
struct task {
	void *shared;
	int (*run)(int, struct task *);
};
struct task_header {
	_Alignas(16) int depth;
};

static struct task_header *header_of(struct task *task) { return (struct task_header *)task - 1; }

struct task *__kmpc_omp_task_alloc(CALLER, int flags, size_t bytes, size_t shared_bytes, int (*run)(int, struct task *)) {
	struct task_header *header = calloc(1, sizeof *header + bytes + shared_bytes);
	struct task *task = (struct task *)(header + 1);
	*task = (struct task){(char *)task + bytes, run};
	return task;
}

void __kmpc_omp_task_begin_if0(CALLER, struct task *task) { header_of(task)->depth++; }

void __kmpc_omp_task_complete_if0(CALLER, struct task *task) {
	if (--header_of(task)->depth == 0)
		free(header_of(task));
}

int __kmpc_omp_task(CALLER, struct task *task) {
	__kmpc_omp_task_begin_if0(place, thread, task);
	task->run(thread, task);
	__kmpc_omp_task_complete_if0(place, thread, task);
	return 0;
}

int __kmpc_omp_task_with_deps(CALLER, struct task *task, int count, void *needs, int other_count, void *others) {
	return __kmpc_omp_task(place, thread, task);
}

/* The only thread enters every block, and waits for nobody. */
int __kmpc_master(CALLER) { return 1; }
int __kmpc_masked(CALLER, int chosen) { return chosen == 0; }
int __kmpc_single(CALLER) { return 1; }
int __kmpc_reduce(CALLER, int count, size_t bytes, void *values, void *combine, void *lock) { return 1; }
int __kmpc_reduce_nowait(CALLER, int count, size_t bytes, void *values, void *combine, void *lock) { return 1; }
int __kmpc_global_thread_num(void *place) { return 0; }
int __kmpc_omp_taskwait(CALLER) { return 0; }
int __kmpc_omp_taskyield(CALLER, int part) { return 0; }
int __kmpc_cancel(CALLER, int kind) { return 0; }
int __kmpc_cancellationpoint(CALLER, int kind) { return 0; }
int __kmpc_cancel_barrier(CALLER) { return 0; }
void __kmpc_barrier(CALLER) {}
void __kmpc_copyprivate(CALLER, size_t bytes, void *values, void *copy, int is_source) {}
void __kmpc_critical(CALLER, void *lock) {}
void __kmpc_dispatch_deinit(CALLER) {}
void __kmpc_end_critical(CALLER, void *lock) {}
void __kmpc_end_masked(CALLER) {}
void __kmpc_end_master(CALLER) {}
void __kmpc_end_ordered(CALLER) {}
void __kmpc_end_reduce(CALLER, void *lock) {}
void __kmpc_end_reduce_nowait(CALLER, void *lock) {}
void __kmpc_end_serialized_parallel(CALLER) {}
void __kmpc_end_single(CALLER) {}
void __kmpc_end_taskgroup(CALLER) {}
void __kmpc_flush(void *place) {}
void __kmpc_for_static_fini(CALLER) {}
void __kmpc_ordered(CALLER) {}
void __kmpc_push_num_threads(CALLER, int threads) {}
void __kmpc_push_proc_bind(CALLER, int how) {}
void __kmpc_serialized_parallel(CALLER) {}
void __kmpc_taskgroup(CALLER) {}
