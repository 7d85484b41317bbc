// Prints what each of OpenMP's common constructs gives.
#include <omp.h>
#include <stdio.h>

static int own = 3;
#pragma omp threadprivate(own)

static int fibonacci(int n) {
	int a, b;
	if (n < 2)
		return n;
#pragma omp task shared(a) untied
	a = fibonacci(n - 1);
#pragma omp task shared(b) if (n > 4)
	b = fibonacci(n - 2);
#pragma omp taskwait
	return a + b;
}

int main(int count, char **args) {
	double depth = 2, volume = 0, peak = 0;
	int start = 5, last = 0, tally = 0;
	omp_lock_t lock;
	omp_init_lock(&lock);
	omp_set_schedule(omp_sched_dynamic, 4);
	long loss = 0;
	for (int i = 0; i < 3; i++)
#pragma omp atomic update /* which passes 32 bits */
		loss += 1000000000;
#pragma omp parallel for private(depth) firstprivate(start) lastprivate(last) reduction(+ : volume) schedule(static, 7) num_threads(1)
	for (int cell = 0; cell < 100; cell++) {
		depth = cell < 75 ? 1 : 9;
		volume += depth;
		last = start++;
	}
#pragma omp parallel copyin(own) if (count > 0)
	{
#pragma omp for schedule(dynamic, 3) reduction(max : peak) collapse(2) ordered
		for (long long row = 9; row > 0; row -= 2)
			for (unsigned column = 0; column < 4; column++) {
				peak = peak > row * column ? peak : row * column;
#pragma omp parallel for schedule(guided)
				for (long long i = 0; i < 3; i++)
#pragma omp atomic
					tally++;
#pragma omp ordered
				own++;
			}
#pragma omp sections
		{
			tally += 100;
#pragma omp section
			tally += 1000;
		}
#pragma omp single
		tally += fibonacci(10);
#pragma omp master
#pragma omp atomic
		volume += 0.5;
		omp_set_lock(&lock);
#pragma omp critical
		own++;
		omp_unset_lock(&lock);
#pragma omp barrier
#pragma omp flush
	}
	printf("%g %g %g %d %d %d %d %ld\n", depth, volume, peak, start, last, tally, own, loss);
}
