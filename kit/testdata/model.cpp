// Has what models in C++ often have: streams, OpenMP, and an exception for bad input.
#include <fstream>
#include <iostream>
#include <omp.h>
#include <sstream>
#include <stdexcept>
#include <string>
#include <unistd.h>

int main(int, char **args) {
	try {
		int cells = std::stoi(args[1]), sum = 0;
		double depth;
		if (!(std::istringstream(args[1]) >> depth) || cells < 0)
			throw std::runtime_error("too few cells");
		omp_set_num_threads(8);
#pragma omp parallel for reduction(+ : sum)
		for (int i = omp_get_thread_num(); i < cells; i++)
			sum += i;
		bool opens = chdir("/out") != 0 || std::ifstream("").is_open();
		std::ofstream("sum") << "sum " << sum;
		std::cout << std::ifstream("sum").rdbuf() << ", threads " << omp_get_max_threads() << ", opens " << opens << std::endl;
	} catch (const std::exception &error) {
		std::cout << error.what() << std::endl;
	}
}
