// Routes one storm from a catchment through a detention pond, and reports how full the pond gets.
// Usage: pond SETTINGS RAIN_MM HOURS REPORT
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static const double gravity = 9.81, orifice_coefficient = 0.6, weir_coefficient = 1.7;
static const double hour = 3600, step = 0.5; // seconds

static void fail(const char *subject, const char *fault) {
	fprintf(stderr, "pond: %s %s\n", subject, fault);
	exit(1);
}

static double positive(const char *name, const char *text) {
	char *rest;
	double value = strtod(text, &rest);
	if (*rest || !isfinite(value) || value <= 0)
		fail(name, "must be a number above 0");
	return value;
}

// Finds the line "NAME = VALUE".
static double setting(FILE *settings, const char *name) {
	char line[256], key[64], value[64];
	for (rewind(settings); fgets(line, sizeof line, settings);)
		if (sscanf(line, " %63[^= \t] = %63s", key, value) == 2 && strcmp(key, name) == 0)
			return positive(name, value);
	fail(name, "is not set");
	return 0;
}

int main(int count, char **args) {
	if (count != 5)
		fail("usage:", "pond SETTINGS RAIN_MM HOURS REPORT");
	FILE *settings = fopen(args[1], "r");
	if (!settings)
		fail(args[1], "cannot be read");
	double catchment = setting(settings, "catchment_m2"), retention = setting(settings, "retention_mm") / 1000;
	double lag = setting(settings, "lag_hours") * hour, area = setting(settings, "pond_m2");
	double orifice = setting(settings, "orifice_m2"), crest = setting(settings, "crest_m"), weir = setting(settings, "weir_m");
	double rain = positive("RAIN_MM", args[2]) / 1000, duration = positive("HOURS", args[3]) * hour;

	double runoff = 0, on_ground = 0, in_pond = 0, released = 0, spilled = 0; // cubic metres
	double peak_depth = 0, peak_outflow = 0;
	for (double time = step; time < duration + 48 * hour; time += step) {
		// The rain is hardest in mid-storm, and ever more of it runs off as the soil fills.
		double fallen = rain * (1 - cos(M_PI * fmin(time / duration, 1))) / 2;
		double fresh = catchment * fallen * fallen / (fallen + retention) - runoff;
		double inflow = (on_ground + fresh) * -expm1(-step / lag);
		double depth = in_pond / area, over = fmax(depth - crest, 0);
		double spill = fmin(weir_coefficient * weir * pow(over, 1.5) * step, over * area);
		double release = fmin(orifice_coefficient * orifice * sqrt(2 * gravity * depth) * step, in_pond - spill);
		runoff += fresh, on_ground += fresh - inflow, released += release, spilled += spill;
		in_pond = in_pond - spill - release + inflow;
		peak_depth = fmax(peak_depth, depth), peak_outflow = fmax(peak_outflow, (release + spill) / step);
	}

	FILE *report = fopen(args[4], "w");
	if (!report)
		fail(args[4], "cannot be written");
	fprintf(report, "Storm of %g mm in %g hours\n", rain * 1000, duration / hour);
	fprintf(report, "runoff %.1f m3\nreleased %.1f m3\nspilled %.1f m3\nleft %.1f m3\n", runoff, released, spilled, on_ground + in_pond);
	fprintf(report, "peak depth %.3f m\npeak outflow %.3f m3/s\n", peak_depth, peak_outflow);
	return fclose(report) != 0;
}
