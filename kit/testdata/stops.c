// Does what its argument names, and then says so.
#include <setjmp.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int descend(int mebibytes) {
	volatile char frame[1 << 20];
	frame[mebibytes] = 1;
	return (mebibytes > 1 ? descend(mebibytes - 1) : 0) + frame[mebibytes];
}

int main(int count, char **args) {
	jmp_buf place;
	long result = 0;
	if (setjmp(place) == 0 && strcmp(args[1], "jump") == 0)
		longjmp(place, 1);
	if (strcmp(args[1], "sum") == 0)
		for (int i = 0; i < count + 3; i++)
			result += 1500000000;
	if (strcmp(args[1], "deep") == 0)
		result = descend(7);
	if (strcmp(args[1], "deeper") == 0)
		result = descend(9);
	if (strcmp(args[1], "empty") == 0)
		result = chdir("/out") == 0 && fopen("file", "w") && !fopen("", "r");
	printf("it gave %ld\n", result);
}
