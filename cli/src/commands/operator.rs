//! `alibi init`, `alibi status` and `alibi admin`.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use alibi_base::{Home, files};
use alibi_operator::{Changed, Folder, Layout, Restore, Session};
use alibi_records::roster::Role;

use super::{advise, anchors};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a new network: its keys, and a home folder for each node
    Init {
        /// A TOML file that says which nodes run where
        layout: PathBuf,
        #[command(flatten)]
        folder: FolderArg,
    },
    /// Try saving through each bureau and shard, and show the network's health; exits 1 if something needs the operator
    Status {
        #[command(flatten)]
        folder: FolderArg,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Change a running network, as its operator
    Admin {
        #[command(flatten)]
        folder: FolderArg,
        #[command(subcommand)]
        action: Action,
    },
}

#[derive(clap::Args)]
pub struct FolderArg {
    /// The operator's folder
    #[arg(long, global = true, env = "ALIBI_OPERATOR", default_value = "alibi-network")]
    home: PathBuf,
}

#[derive(Clone, clap::Subcommand)]
pub enum Action {
    /// Print a one-time invitation for a reporter, or for each of many
    Invite {
        /// What the directory calls her; receipts never hold it
        #[arg(required_unless_present = "names")]
        name: Option<String>,
        /// A text file with one name a line. Each line printed is a name, a tab and her invitation
        #[arg(long, value_name = "FILE", conflicts_with = "name")]
        names: Option<PathBuf>,
    },
    /// Enrol an editor, and write the home folder to hand to her
    AddEditor {
        /// What the directory calls her
        name: String,
        #[command(flatten)]
        stories: Stories,
        /// The new folder to write, which holds her key
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
    },
    /// Replace the stories that an editor may read
    Stories {
        /// The editor's name or key
        name: String,
        #[command(flatten)]
        stories: Stories,
    },
    /// Sign the editors whom your present key has not, such as those from before release 0.7.0, so that reporters can seal items to them
    SignEditors,
    /// Make a new key an editor's spare, in the place of any that she has
    SignSpare {
        /// The editor's name or key
        name: String,
        /// The key that her `alibi desk spare` printed. Take it only from her
        key: alibi_base::PublicKey,
    },
    /// List everyone and every node that is enrolled
    Members,
    /// Say that the members are right, which opens a directory that may have lost orders
    ConfirmMembers,
    /// Remove a person, landmark, endpoint, planner or ban, by name or key; live circuits end
    Revoke {
        /// A name from `members`, or at least 12 digits of a key
        who: String,
    },
    /// List the relays that have registered, with their operators
    Relays,
    /// Ban a relay, or every relay of an operator
    Ban {
        /// At least 12 digits of a key from `relays`
        key: String,
        /// Take a whole key that `relays` does not show, as after a restore
        #[arg(long)]
        unseen: bool,
    },
    /// Add the landmarks, endpoints, planners and log shards of a layout file
    Add {
        /// A TOML file like the one for `init`, with only the new nodes
        layout: PathBuf,
        /// Put the layout's one shard in the place of this one, which has never started
        #[arg(long, value_name = "log-N", value_parser = shard_number)]
        instead_of: Option<u16>,
    },
    /// Say where landmarks and bureaus would serve the most reporters, who are refused or expected
    Advise(advise::Advise),
    /// Take out the last shard, if it has never started
    RemoveShard {
        /// Its name, as `status` gives it
        #[arg(value_name = "log-N", value_parser = shard_number)]
        shard: u16,
    },
    /// State that a running landmark or endpoint is at its surveyed place, or at a new one
    Resurvey(anchors::Resurvey),
    /// Revoke a landmark or endpoint that was misplaced or not steady, and have audits fail what rests on it
    Disown(anchors::Disown),
    /// Take a dead replica out of its group, and add a new one
    ReplaceReplica {
        #[command(flatten)]
        old: OldReplica,
        #[command(flatten)]
        new: NewReplica,
    },
    /// Add a replica to a group
    AddReplica {
        /// The address of any replica of that group
        #[arg(value_name = "HOST:PORT", value_parser = alibi_operator::resolve)]
        beside: SocketAddr,
        #[command(flatten)]
        new: NewReplica,
    },
    /// Take replicas out of their group
    RemoveReplica {
        #[command(flatten)]
        old: OldReplica,
        /// More of the same group
        #[arg(value_name = "HOST:PORT", value_parser = alibi_operator::resolve)]
        more: Vec<SocketAddr>,
    },
    /// Put a new witness in the place of one, as when its disk is lost
    ReplaceWitness {
        /// The address of the witness to take out
        #[arg(value_name = "HOST:PORT", value_parser = alibi_operator::resolve)]
        old: SocketAddr,
        /// The new witness's address, which may be the old one
        #[arg(long, value_name = "HOST:PORT", value_parser = alibi_operator::resolve)]
        new: SocketAddr,
        #[command(flatten)]
        wait: WitnessWait,
    },
    /// Add witnesses, or give the network of a release before 0.7 its first ones
    AddWitnesses {
        /// Their addresses. Left out, the first ones go where `init` would put them
        #[arg(value_name = "HOST:PORT", value_parser = alibi_operator::resolve)]
        new: Vec<SocketAddr>,
        #[command(flatten)]
        wait: WitnessWait,
    },
    /// Replace all the witnesses when no quorum is left; audits of the days until now then fail for good
    FoundWitnesses {
        /// The new witnesses' addresses [default: the old ones']
        #[arg(value_name = "HOST:PORT", value_parser = alibi_operator::resolve)]
        new: Vec<SocketAddr>,
    },
    /// Have the log move its old segments to folders or S3 buckets, or change those
    Archive {
        /// A TOML file that lists two or more stores
        settings: PathBuf,
    },
    /// Copy the directory and the log into a folder; a later backup there fetches only what is new
    Backup {
        /// The folder to copy into
        out: PathBuf,
    },
    /// Fill the replicas' home folders from a copy; receipts saved since are lost, but your orders are not
    Restore {
        /// A folder that `backup` wrote, or that of a surviving replica, which must be stopped
        source: PathBuf,
        /// A group that has lost most of its disks: directory, log-0, log-1, ...; repeat it for more. A shard whose
        /// replicas do not all answer must be named
        #[arg(long)]
        group: Vec<String>,
        /// A replica whose host is gone with its address, and the address of a new one; repeat it for more
        #[arg(long, value_name = "OLD=NEW", value_parser = parse_replacement)]
        replace: Vec<(SocketAddr, SocketAddr)>,
        /// Restore the directory although no copy has your last orders; it then admits nobody until `confirm-members`
        #[arg(long)]
        give_up_lost_orders: bool,
        /// Have a shard serve without first taking back what its archive has; audits then fail for those days
        #[arg(long)]
        without_archive: bool,
        #[command(flatten)]
        trust: Trusted,
    },
    /// Give the running log the receipts that it lacks, from a backup or an old disk
    Salvage {
        /// A folder that `backup` wrote, or that of a stopped log replica
        source: PathBuf,
        #[command(flatten)]
        trust: Trusted,
    },
    /// Replace your own key, and put new keys in use for signing snapshots and checkpoints
    ChangeKeys {
        /// The folder that last changed the keys is lost, or is somebody else's: list new keys for the hosts that you give them to
        #[arg(long)]
        only_spares: bool,
    },
}

#[derive(Clone, clap::Args)]
pub struct Trusted {
    /// Take a disk or backup from before a change of keys, although an older copy of your folder could have forged it
    #[arg(long)]
    trust_retired: bool,
    /// Take a backup or disk that an earlier release left unsigned, although anyone could have forged it
    #[arg(long)]
    trust_unsigned: bool,
}

impl From<Trusted> for alibi_operator::Trust {
    fn from(Trusted { trust_retired, trust_unsigned }: Trusted) -> Self {
        Self { retired: trust_retired, unsigned: trust_unsigned }
    }
}

#[derive(Clone, clap::Args)]
#[group(id = "readable", required = true, multiple = false)]
pub struct Stories {
    /// A story that she may read; repeat it for more
    #[arg(long)]
    story: Option<Vec<String>>,
    /// She may read every receipt, labelled or not
    #[arg(long)]
    all_stories: bool,
}

#[derive(Clone, clap::Args)]
pub struct OldReplica {
    /// The address of the replica to take out
    #[arg(value_name = "HOST:PORT", value_parser = alibi_operator::resolve)]
    old: SocketAddr,
    /// The other replicas restarted and are waiting for it: let them go on without its word
    #[arg(long)]
    force: bool,
}

#[derive(Clone, clap::Args)]
pub struct NewReplica {
    /// The new replica's address
    #[arg(long, value_name = "HOST:PORT", value_parser = alibi_operator::resolve)]
    new: SocketAddr,
    /// How long to wait for it to be started and filled
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    wait_s: u32,
}

#[derive(Clone, clap::Args)]
pub struct WitnessWait {
    /// How long to wait for new witnesses to be started
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    wait_s: u32,
    /// Give up a change that still waits for its new witnesses, as after a mistyped address
    #[arg(long)]
    instead: bool,
}

#[tokio::main]
pub async fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Init { layout, folder } => {
            let layout = Layout::read(&layout)?;
            let homes = alibi_operator::init(&layout, &folder.home)?;
            println!("{} now holds every key of the network: keep it private, and back it up.", folder.home.display());
            to_start(&homes);
            anchors::advise(&layout);
        }
        Command::Status { folder, json } => {
            let status = Session::open(Folder::open(&folder.home)?)?.status().await;
            if json {
                println!("{}", serde_json::to_string(&status)?);
            } else {
                print!("{status}");
            }
            return Ok(if status.healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE });
        }
        Command::Admin {
            action: Action::Advise(ref asked @ advise::Advise { reporters: Some(ref file), .. }), ..
        } => asked.plan_for(file).await?,
        Command::Admin { folder: FolderArg { home }, action } => loop {
            let folder = Folder::open(&home)?;
            let (keys, may_repeat) = (folder.network.operator_keys.len(), !matches!(action, Action::ChangeKeys { .. }));
            match administer(folder, action.clone()).await {
                // Its key was retired under it. Every command can be cut short, and given again.
                Err(_) if may_repeat && Folder::has_changed_keys(&home, keys) => {}
                outcome => break outcome?,
            }
        },
    }
    Ok(ExitCode::SUCCESS)
}

async fn administer(folder: Folder, action: Action) -> anyhow::Result<()> {
    let session = Session::open;
    match action {
        Action::Invite { names: Some(file), .. } => {
            let (text, mut out) = (files::read_text(&file)?, io::stdout());
            let names = alibi_operator::names_in(&text).map_err(|why| files::blame(&file, why))?;
            let names = Vec::from_iter(names.iter().map(String::as_str));
            session(folder)?.invite(&names, |name, invitation| writeln!(out, "{name}\t{invitation}")).await?
        }
        Action::Invite { name, .. } => {
            let print = |_: &str, invitation| writeln!(io::stdout(), "{invitation}");
            session(folder)?.invite(name.as_deref().as_slice(), print).await?
        }
        Action::AddEditor { name, stories, out } => {
            if !session(folder)?.add_editor(&name, stories.story, &out).await? {
                println!("That is already done.");
            }
            println!(
                "Hand the folder {} to {name}: it is her --home for `alibi desk` and `alibi audit`.",
                out.display()
            );
            println!("Keep no copy of it. Have her move its spare key to another disk, with `alibi desk spare`.");
        }
        Action::Stories { name, stories } => {
            let session = session(folder)?;
            session.set_stories(&name, stories.story).await?;
            warn_of_items(&session).await;
        }
        Action::SignEditors => {
            for editor in session(folder)?.sign_editors().await? {
                println!("Signed {}  {}: {}", editor.key, editor.name, describe(&editor.role));
            }
            println!("Every editor's key is signed.");
        }
        Action::SignSpare { name, key } => {
            let session = session(folder)?;
            let spare = session.sign_spare(&name, key).await?;
            println!("Signed {}  {}.", spare.key, spare.name);
            warn_of_items(&session).await;
        }
        Action::Members => {
            let members = session(folder)?.members().await?.into_iter();
            let mut members = Vec::from_iter(members.map(|member| (describe(&member.role), member.name, member.key)));
            members.sort_unstable();
            members.iter().for_each(|(role, name, key)| println!("{key}  {name}: {role}"));
        }
        Action::ConfirmMembers => {
            session(folder)?.confirm_members().await?;
            println!("The directory admits its members. `alibi status` names any anchor that needs a survey.");
        }
        Action::Revoke { who } => {
            let session = session(folder)?;
            let alibi_operator::Revoked { members, is_repeated, emptied, spared } = session.revoke(&who).await?;
            for member in &members {
                let done = if is_repeated { "Already revoked" } else { "Revoked" };
                println!("{done} {}: {}", member.name, describe(&member.role));
            }
            for spare in spared {
                println!("Her present spare stays. To revoke that too, run `alibi admin revoke {}`.", spare.key);
            }
            for (name, key) in emptied.iter().map(|spare| (&spare.name, spare.key)) {
                println!(
                    "{name} has lost its stories, since it was still in her folder. If it has left that after all, give it \
                     each again with `alibi admin stories {key} --story STORY`."
                );
            }
            if members.iter().any(|member| member.role.stories().is_some()) {
                warn_of_items(&session).await;
            }
        }
        Action::Relays => {
            let session = session(folder)?;
            let (relays, releases) = tokio::join!(session.relays(), session.releases());
            for (key, standing, entry) in relays? {
                let release = releases.get(&key).copied().unwrap_or_default();
                let details = entry.map(|entry| format!(", at {}, operator {:?}", entry.address, entry.operator));
                println!("{key:?}  {standing}, release {release}{}", details.unwrap_or_default());
            }
        }
        Action::Ban { key, unseen } => println!("Banned {}", session(folder)?.ban(&key, unseen).await?),
        Action::Add { layout, instead_of } => {
            let layout = Layout::read(&layout)?;
            let tell = |homes: &[Home]| match homes {
                [] => println!("Enrolled. No new home was needed."),
                homes => {
                    to_start(homes);
                    anchors::advise(&layout);
                }
            };
            session(folder)?.add(&layout, instead_of, tell).await?
        }
        Action::RemoveShard { shard } => session(folder)?.remove_shard(shard).await?,
        Action::Disown(asked) => asked.run(session(folder)?).await?,
        Action::Advise(asked) => asked.ask_planners(session(folder)?).await?,
        Action::Resurvey(asked) => asked.run(session(folder)?).await?,
        Action::ReplaceReplica { old, new } => {
            let session = session(folder)?;
            let beside = session.begin_replacement(old.old, new.new, old.force).await?;
            add_replica(session, beside, new).await?;
        }
        Action::AddReplica { beside, new } => add_replica(session(folder)?, beside, new).await?,
        Action::RemoveReplica { old, more } => {
            let (session, addresses) = (session(folder)?, [vec![old.old], more].concat());
            if old.force {
                session.stop_waiting_for(&addresses).await?;
            }
            for address in addresses {
                let (group, voters) = session.remove_replica(address).await?;
                println!("{address} is out, and {group} now has {voters} replicas.");
            }
        }
        Action::ReplaceWitness { old, new, wait } => {
            change_witnesses(session(folder)?, Some(old), &[new], wait).await?
        }
        Action::AddWitnesses { new, wait } => {
            let session = session(folder)?;
            let Some(first) = session.add_first_witnesses(&new).await? else {
                return change_witnesses(session, None, &new, wait).await;
            };
            to_start(&first.homes);
            println!("Copy network.toml into the home of each of your nodes before you start it.");
            first.end()?
        }
        Action::FoundWitnesses { new } => {
            let founded = session(folder)?.found_witnesses(&new).await?;
            let day = founded.founded_on.map(|day| format!(", {day},")).unwrap_or_default();
            println!("Stop the old witnesses for good. Audits of the days until now{day} will fail.");
            to_start(&founded.homes);
            println!("Then copy network.toml to every replica of the directory and the log.");
            founded.end()?
        }
        Action::Archive { settings } => {
            let homes = folder.set_archive(&settings)?;
            println!("Copy archive.toml from each of these homes to its host, and restart the replicas in turn:");
            homes.iter().for_each(|home| println!("  {}", home.path().display()));
            println!("If it lists a new folder, first run `alibi service` on those homes again.");
        }
        Action::Backup { out } => {
            session(folder)?.backup(&out).await?.iter().for_each(|group| println!("Backed up {group}"))
        }
        Action::Restore { source, group, replace, give_up_lost_orders, without_archive, trust } => {
            let asked = Restore {
                source,
                groups: group,
                replace,
                give_up_orders: give_up_lost_orders,
                without_archive,
                trust: trust.into(),
            };
            let homes = session(folder)?.restore(&asked, |note| println!("{note}")).await?;
            println!(
                "The old replicas of these groups now confirm no session and no order. Each group goes on once all of its replicas run, and at least half on these."
            );
            to_start(&homes);
        }
        Action::Salvage { source, trust } => {
            session(folder)?.retention().await?.salvage(&source, trust.into(), |note| println!("{note}")).await?
        }
        Action::ChangeKeys { only_spares } => folder.change_keys(only_spares, tell_of_keys).await?,
    }
    Ok(())
}

fn tell_of_keys(changed: Changed, last_day: alibi_records::receipts::Day) {
    if changed == Changed::Resumed {
        println!("This finished a change of keys that was cut short, and made no second one.");
    }
    println!("Copy this folder somewhere safe now: older copies of it can no longer give orders.");
    println!("Copy network.toml and signing.key from each node's home to its host, and restart them in turn.");
    println!("Do that by the end of {last_day}, UTC: the log's retired key vouches for nothing later.");
    println!("Give network.toml and vouched.list to outsiders who verify, and the log's new key to any cosigner.");
    println!("Older copies still have each node's own key. `alibi status` names the nodes to replace.");
    if changed == (Changed::TakenOver { has_witnesses: false }) {
        println!(
            "The witnesses did not answer, so what the log signed since the change before now needs --trust-retired."
        );
    }
    if matches!(changed, Changed::TakenOver { .. }) {
        println!(
            "The nodes obey this folder only from then on. Then check `alibi admin members`, and run `alibi admin sign-editors`."
        );
        println!("Reporters and editors need the new network.toml now.");
    } else {
        println!(
            "Reporters and editors get the new keys when they next connect. Until then they believe the old ones."
        );
    }
}

async fn add_replica(session: Session, beside: SocketAddr, new: NewReplica) -> anyhow::Result<()> {
    to_start(&[session.prepare_replica(beside, new.new).await?]);
    println!("Waiting for it. If this is cut short, `alibi admin add-replica {beside} --new {}` goes on.", new.new);
    let tell = || println!("{} has caught up, and votes.", new.new);
    session.admit_replica(new.new, Duration::from_secs(new.wait_s.into()), tell).await
}

async fn change_witnesses(
    session: Session,
    old: Option<SocketAddr>,
    new: &[SocketAddr],
    WitnessWait { wait_s, instead }: WitnessWait,
) -> anyhow::Result<()> {
    let named = session.change_witnesses(old, new, instead).await?;
    if new.is_empty() {
        println!("No change of the witnesses waits. Do not start the homes of one that was given up.");
        return Ok(());
    }
    to_start(&named.homes);
    println!("Waiting for them to join. If this is cut short, they still do: then run it again.");
    session.await_witnesses(&named, Duration::from_secs(wait_s.into())).await?;
    println!("The witnesses have changed. Hand out network.toml: an old one works while a witness that it names runs.");
    Ok(named.end()?)
}

fn shard_number(name: &str) -> Result<u16, &'static str> {
    name.strip_prefix("log-").and_then(|number| number.parse().ok()).ok_or("a shard is called log-0, log-1, ...")
}

fn parse_replacement(text: &str) -> anyhow::Result<(SocketAddr, SocketAddr)> {
    let (old, new) = text.split_once('=').ok_or(anyhow::anyhow!("write HOST:PORT=HOST:PORT"))?;
    Ok((alibi_operator::resolve(old)?, alibi_operator::resolve(new)?))
}

fn to_start(homes: &[Home]) {
    println!(
        "Copy each of these folders into /var/lib/alibi on its host, `chown -R alibi` it, and give it a unit with `alibi service`:"
    );
    homes.iter().for_each(|home| println!("  {}", home.path().display()));
}

/// The order stands, and `status` fails until these are mended.
async fn warn_of_items(session: &Session) {
    let alibi_operator::Shortfalls { problems, notes } = session.shortfalls().await;
    problems.iter().for_each(|(subject, why)| eprintln!("Warning: {subject}: {why}."));
    notes.iter().for_each(|note| eprintln!("Note: {note}."));
}

fn describe(role: &Role) -> String {
    match role {
        Role::Client => "reporter".to_owned(),
        Role::Invitation => "unused invitation".to_owned(),
        Role::Editor { stories: None, .. } => "editor of every story".to_owned(),
        Role::Editor { stories: Some(stories), .. } => format!(
            "editor of {}",
            Vec::from_iter(stories.iter().map(|it| if it.contains(',') { format!("{it:?}") } else { it.clone() }))
                .join(", ")
        ),
        Role::Spare { editor, is_apart, .. } => {
            format!("spare of {editor:.12}{}", if *is_apart { "" } else { ", which has not left her folder" })
        }
        Role::Landmark { surveyed, steady } => {
            format!("{}landmark at {}", if *steady { "steady " } else { "" }, surveyed.centre)
        }
        Role::Endpoint { surveyed, steady } => {
            format!("{}endpoint at {}", if *steady { "steady " } else { "" }, surveyed.centre)
        }
        Role::Planner { .. } => "planner".to_owned(),
        Role::Log { shard, started: false, .. } => format!("replica of log-{shard}, which has never started"),
        Role::Log { shard, full, .. } => {
            format!("replica of log-{shard}{}", if *full { ", which is full" } else { "" })
        }
        Role::Operator { after, .. } => format!("operator's key, in the place of {after:.12}"),
        Role::Banned => "banned".to_owned(),
        Role::Disowned { from } => format!("anchor that is disowned from {from}"),
    }
}
