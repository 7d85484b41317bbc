// Prints what the standard leaves to the C++ library, and what depends on the width of a long.
#include <algorithm>
#include <charconv>
#include <chrono>
#include <complex>
#include <filesystem>
#include <fstream>
#include <functional>
#include <iomanip>
#include <iostream>
#include <list>
#include <map>
#include <memory>
#include <numeric>
#include <random>
#include <regex>
#include <sstream>
#include <unordered_map>
#include <valarray>

using namespace std;

struct Reach {
	virtual ~Reach() = default;
};
struct Weir : Reach {};

template <class Distribution> void draw(Distribution distribution) {
	mt19937 engine(7);
	double sum = 0;
	for (int i = 0; i < 200; i++)
		sum += distribution(engine);
	cout << sum << ' ';
}

int main() {
	cout << setprecision(13) << default_random_engine()() << ' ';
	draw(uniform_int_distribution<long>(0, 1L << 40));
	draw(uniform_int_distribution(1, 6));
	draw(uniform_real_distribution(0.0, 5.0));
	draw(normal_distribution(3.0, 2.0));
	draw(lognormal_distribution(0.0, 1.0));
	draw(gamma_distribution(0.5, 2.0));
	draw(poisson_distribution(40.0));
	draw(binomial_distribution(100, 0.3));
	draw(extreme_value_distribution(1.0, 2.0));
	draw(discrete_distribution({1.0, 2.0, 3.0}));

	vector<int> cells(60);
	iota(cells.begin(), cells.end(), 0);
	shuffle(cells.begin(), cells.end(), mt19937_64(1));
	sort(cells.begin(), cells.end(), [](int a, int b) { return a % 3 < b % 3; });
	unordered_map<string, int> gauges;
	for (int cell : cells)
		cout << cell << ' ', gauges["gauge" + to_string(cell)] = cell;
	for (auto &[name, cell] : gauges)
		cout << cell << ',';
	cout << hash<string>()("weir") << ' ' << hash<double>()(0.1) << '\n';

	for (const char *text : {"-5 3000000000 3.0ft", "9000000000 -1 1e5x", "99999999999999999999", "x", "1 2 nan", "1 2 1e999", "1 2 0x10"}) {
		long whole = 7, wide_whole = 7;
		size_t size = 7;
		double depth = 7;
		string unit;
		bool is_read = bool(istringstream(text) >> whole >> size >> depth >> unit);
		wistringstream(wstring(text, text + string(text).size())) >> wide_whole;
		cout << is_read << ' ' << whole << ' ' << size << ' ' << depth << ' ' << unit << ' ' << wide_whole << '\n';
	}
	vector<size_t> losses(5, 1500000000);
	cout << accumulate(losses.begin(), losses.end(), size_t()) << ' ' << max(int64_t(1), 2L) << ' ' << stol("5000000000") << ' ' << string::npos << '\n';

	filesystem::create_directories("results/first");
	ofstream("results/first/a.txt") << fixed << setw(9) << setprecision(2) << 2.675 << scientific << ' ' << 1e-5f << hex << ' ' << -1L;
	filesystem::copy_file("results/first/a.txt", "results/b.txt");
	filesystem::rename("results/b.txt", "c.txt");
	cout << ifstream("c.txt").rdbuf() << ' ' << filesystem::file_size("c.txt") << ' ' << filesystem::exists("") << ' ';
	cout << filesystem::directory_iterator("results")->path() << ' ' << filesystem::remove_all("results") << '\n';

	unique_ptr<Reach> reach = make_unique<Weir>();
	char digits[40] = "";
	to_chars(digits, digits + 39, 0.1 + 0.2);
	list<int> order{3, 1, 2};
	order.sort();
	tm date{};
	istringstream("2027-01-10") >> get_time(&date, "%Y-%m-%d");
	cout << !!dynamic_cast<Weir *>(reach.get()) << ' ' << typeid(Weir).name() << ' ' << digits << ' ' << order.front() << ' ' << put_time(&date, "%d %b %Y") << ' ';
	cout << regex_replace("depth=3.5", regex("[0-9.]+"), "<$&>") << ' ' << sqrt(complex(-4.0, 1.0)) << ' ' << valarray{1.5, 2.0}.sum() << ' ';
	cout << (random_device()() >= 0) << ' ' << (chrono::steady_clock::now() <= chrono::time_point<chrono::steady_clock>::max()) << endl;
}
