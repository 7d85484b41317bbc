// Package priority makes a process, and those that it starts, give way to all others.
package priority
