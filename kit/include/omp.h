/* OpenMP's common calls, for a machine with one thread. */
#pragma once
#include <time.h>

static __inline__ int omp_get_thread_num(void) { return 0; }
static __inline__ int omp_get_num_threads(void) { return 1; }
static __inline__ int omp_get_max_threads(void) { return 1; }
static __inline__ int omp_get_num_procs(void) { return 1; }
static __inline__ int omp_in_parallel(void) { return 0; }
static __inline__ void omp_set_num_threads(int threads) { (void)threads; }
static __inline__ void omp_set_dynamic(int allowed) { (void)allowed; }
static __inline__ double omp_get_wtime(void) { return (double)clock() / CLOCKS_PER_SEC; }
static __inline__ double omp_get_wtick(void) { return 1.0 / CLOCKS_PER_SEC; }
static __inline__ int omp_get_dynamic(void) { return 0; }
static __inline__ int omp_get_nested(void) { return 0; }
static __inline__ int omp_get_thread_limit(void) { return 1; }
static __inline__ void omp_set_nested(int allowed) { (void)allowed; }
static __inline__ void omp_set_max_active_levels(int levels) { (void)levels; }

typedef int omp_lock_t;
static __inline__ void omp_init_lock(omp_lock_t *lock) { *lock = 0; }
static __inline__ void omp_set_lock(omp_lock_t *lock) { *lock = 1; }
static __inline__ int omp_test_lock(omp_lock_t *lock) { return *lock ? 0 : (*lock = 1); }
static __inline__ void omp_unset_lock(omp_lock_t *lock) { *lock = 0; }
static __inline__ void omp_destroy_lock(omp_lock_t *lock) { (void)lock; }

typedef int omp_nest_lock_t;
static __inline__ void omp_init_nest_lock(omp_nest_lock_t *lock) { *lock = 0; }
static __inline__ void omp_set_nest_lock(omp_nest_lock_t *lock) { ++*lock; }
static __inline__ int omp_test_nest_lock(omp_nest_lock_t *lock) { return ++*lock; }
static __inline__ void omp_unset_nest_lock(omp_nest_lock_t *lock) { --*lock; }
static __inline__ void omp_destroy_nest_lock(omp_nest_lock_t *lock) { (void)lock; }

typedef enum omp_sched_t { omp_sched_static = 1, omp_sched_dynamic, omp_sched_guided, omp_sched_auto } omp_sched_t;
static __inline__ void omp_set_schedule(omp_sched_t kind, int chunk) { (void)kind, (void)chunk; }
static __inline__ int omp_get_active_level(void) { return 0; }
static __inline__ int omp_get_max_active_levels(void) { return 1; }
static __inline__ int omp_get_num_devices(void) { return 0; }
