/* Takes a count of rows, a factor, and a shard at which it fails. Every value can be worked out by hand. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static void put(const char *path, const void *values, size_t count) {
	FILE *file = fopen(path, "wb");
	fwrite(values, 8, count, file);
	fclose(file);
}

int main(int argc, char **argv) {
	int64_t shard = atoll(getenv("TIDEPOOL_SHARD")), rows = atoll(argv[1]), factor = atoll(argv[2]);
	if (shard == atoll(argv[3]))
		return fputs("the pond ran dry\n", stderr), 1;
	put("/out/total", (int64_t[]){INT64_MAX, INT64_MIN, shard * factor}, 3);
	put("/out/lowest", (double[]){-0.0, 0.1 + shard, 5e-324, 3}, 4);
	put("/out/depth.mean", (double[]){1, shard, shard * shard}, 3);
	put("/out/none", "", 0);
	put("/out/report", "a report", 1);

	int64_t *counts = calloc(2 * rows, 8);
	double *shares = calloc(2 * rows, 8);
	for (int64_t i = 0; i < 2 * rows; i++)
		counts[i] = (shard * 2 * rows + i) * factor, shares[i] = counts[i] / 7.0;
	put("/out/counts", counts, 2 * rows);
	put("/out/shares", shares, 2 * rows);
}
