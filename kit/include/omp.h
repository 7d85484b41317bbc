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
