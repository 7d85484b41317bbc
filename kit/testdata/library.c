// Reads a number that a letter E follows, which Linux's C library takes though the standard does not.
#include <stdio.h>

int main(void) {
	double east = 0;
	sscanf("85.4E", "%lf", &east);
	printf("it gave %g\n", east);
}
