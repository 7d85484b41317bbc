// Adds up more than a size_t holds in a kernel.
#include <stdio.h>

int main(void) {
	size_t sum = 0;
	for (int i = 0; i < 5; i++)
		sum += 1500000000;
	printf("it gave %zu\n", sum);
}
