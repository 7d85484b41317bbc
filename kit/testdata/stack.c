// Fills a local array that is a little larger than clang's default stack, and prints a static variable.
#include <unistd.h>

static volatile char answers[1 << 14] = {[16000] = '7'};

int main(void) {
	volatile char cells[72 << 10];
	for (unsigned i = 0; i < sizeof cells; i++)
		cells[i] = '0';
	char answer = answers[16000];
	return write(1, &answer, 1) != 1;
}
