// Prints a NaN that it has read, and whether a root has set errno.
#include <errno.h>
#include <math.h>
#include <stdio.h>

int main(void) {
	volatile double depth = -1;
	float missing;
	sscanf("-nan", "%f", &missing);
	printf("%f\n", missing);
	errno = 0;
	depth = sqrt(depth);
	printf("%d\n", errno == EDOM);
}
