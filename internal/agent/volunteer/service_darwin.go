package volunteer

import (
	"errors"
	"os/user"
	"strconv"

	"github.com/kardianos/service"
)

const serviceAccount = "_tidepool"

// launchdJob replaces the library's, whose logs nothing bounds or deletes, and which restarts an agent that has left.
const launchdJob = `<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE plist PUBLIC "-//Apple//DTD PLIST 1.0//EN" "http://www.apple.com/DTDs/PropertyList-1.0.dtd">
<plist version="1.0">
<dict>
	<key>Label</key><string>{{Name | html}}</string>
	<key>ProgramArguments</key>
	<array><string>{{Path | html}}</string>{{range Arguments}}<string>{{. | html}}</string>{{end}}</array>
	{{if UserName}}<key>UserName</key><string>{{UserName | html}}</string>{{end}}
	<key>RunAtLoad</key><true/>
	<key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
</dict>
</plist>
`

func machineHome() Home { return "/Library/Application Support/tidepool-service" }

func (installation) options() service.KeyValue { return service.KeyValue{"LaunchdConfig": launchdJob} }

func (in installation) starter() (starter, error) {
	s, err := service.New(nil, in.config())
	return managed{s}, err
}

func createAccount() error {
	const firstRoleID, lastRoleID = 450, 499 // what macOS leaves for others' services
	for number := firstRoleID; number <= lastRoleID; number++ {
		id := strconv.Itoa(number)
		_, noUser := user.LookupId(id)
		if _, noGroup := user.LookupGroupId(id); noUser == nil || noGroup == nil {
			continue
		}
		group, account := "/Groups/"+serviceAccount, "/Users/"+serviceAccount
		for _, record := range [][]string{
			{group, "PrimaryGroupID", id}, {account, "UserShell", "/usr/bin/false"}, {account, "NFSHomeDirectory", "/var/empty"},
			{account, "IsHidden", "1"}, {account, "PrimaryGroupID", id}, {account, "UniqueID", id},
		} {
			if err := runTool("/usr/bin/dscl", append([]string{".", "-create"}, record...)...); err != nil {
				return err
			}
		}
		return nil
	}
	return errors.New("no user ID from 450 to 499 is free")
}
