// Reads seeded command lines with getopt, and prints a hash of the options and the names that it got.
#include <getopt.h>
#include <stdio.h>

static unsigned state = 1, hash;

static unsigned draw(unsigned below) {
	state = state * 1664525 + 1013904223;
	return (state >> 16) % below;
}

static void note(const char *text) {
	do
		hash = hash * 31 + *text;
	while (*text++);
}

int main(void) {
	char *words[] = {"town.cfg", "report", "140", "-", "--", "-r", "-r5", "-v", "-vr", "-vv", "-x", "-x3", "-vq", "-p", "--rain"};
	const char *letters[] = {"r:vp", ":r:vpx::", "+r:vp", "-r:vp"};
	const struct option rain[] = {{"rain", required_argument, NULL, 'r'}, {0}};
	opterr = 0;
	for (int i = 0; i < 8000; i++) {
		char *args[9] = {"model"};
		int count = 1 + draw(7), letter;
		for (int at = 1; at < count; at++)
			args[at] = words[draw(sizeof words / sizeof *words)];
		if (draw(4))
			args[count++] = "last";
		optind = 0;
		while ((letter = i % 8 < 4 ? getopt(count, args, letters[i % 4]) : getopt_long(count, args, letters[i % 4], rain, NULL)) != -1) {
			note(letter == 'r' || letter == 1 ? optarg : (char[]){letter, 0});
			note(letter == 'x' && optarg ? optarg : letter == '?' && i % 8 < 4 ? (char[]){optopt, 0} : "");
			if (letter == 'p' && optind < count) // whose value the model takes itself
				note(args[optind++]);
		}
		note("names");
		for (int at = optind; at < count; at++)
			note(args[at]);
	}
	printf("it gave %u\n", hash);
}
